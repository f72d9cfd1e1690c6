# The reproductions of earlier bugs, run again

Both suites of reproductions on real processes ran at `221e4f6`, on busy cores. One that needs a container image was left out. 121 of 155 and 120 of 127 were right.
A model tester, who had written none of the fixes, examined the other 41 at `e5571b4a`.

| Result | Count |
|---|---|
| Right on a rerun, most once, and most after adding a flag or step that the product now needs | 28 |
| Shows the admitted symptom of an open or unfixable bug | 12 |
| [A key in the watermarks](bugs/known-bound-in-watermarks.md), with a wider trigger than was admitted | 1 |

Thirteen scripts had counted as right wholly or partly because their restore was refused for a missing flag. With that flag they reach their trigger, and pass. Six adapted scripts also ran
on 0.9.0, and showed their bug there. The other right scripts were searched only for refusals, so those that fail one node's uploads may no longer reach their code.
Two that had failed on the busy cores passed three of three runs alone.
