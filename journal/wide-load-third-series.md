# The wide load on separate machines: third series

## Questions

One machine cannot hold 200,000 clients, so only separate ones can say:

1. Where do the longest writes of `wide.yaml` wait, at a resolution of 100 ms and for each machine? [The second series](wide-load-second-series.md) sampled once a second, and left a wait of 2.3 s unexplained.
2. Does the load stay within 2 s in three runs, and how far is it from 250 ms, beside `b7bb8a53` on the same machines?
3. Does `heavy.yaml --scale 5` finish when each node has its own machine?
