# No alert preceded the expiry of an authority

State: fixed

- **Found by** a model-labelled review.
- **Symptom.** An external authority expired before the node's certificate, and the metric showed only the latter.
- **Cause.** The metric read the leaf.
- **Fix.** It reports the end of the longest valid path to an authority, so an old authority that is kept during a rotation raises no alert.
- **Test.** `TestExpiryTimeCoversTheAuthority`.
- **Cost.** None.
