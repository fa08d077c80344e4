# Waits at full size

## Question

Where do pinned and small programs wait at full size, and what do the hosts of each role spend their core on?

[Version 0.7.0](where-the-time-goes.md#version-070) left most hosts idle for a third of the time or more, while a pinned program took 16 times its least time and a small one 0.7 s.
One machine cannot show why: its frames are ten times cheaper, it has no round trip, and it cannot run 400 nodes at this load. So the test is `service` on `xlarge`
and 400 one-core hosts, at `--scale 0.75` and 1.04, with profiles of every role. A dozen hosts first try the scripts.
