"""Simulated processors and link generators, and the workers and relays that host and connect them.

Physics runs on *declared time*. Every birth, swap, measurement and slot release has a timestamp in network time
(`clock`), which follows from the timestamps of its causes and the declared delays alone. The `kernel` computes these
events ahead of the real clock (`pacing`), and results are released when the clock has reached them. Real time enters in
two places only: no pair is born before its lease has really arrived, and an operation commits only if its messages have
really arrived in time.
"""
