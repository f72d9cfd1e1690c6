# 960 nodes with 100,000 shards

## Question

Do real processes on 120 machines meet the targets that [512 nodes](route-tree.md#512-nodes-with-100000-shards) partly missed, and what breaks in the operations that have never run at this size?
