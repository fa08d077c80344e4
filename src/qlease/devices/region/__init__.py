"""Connects the `kernel` to clocks, leases, channels and reports.

worker      the node, which is a controller, an executor, or both
control     runs the scheduler ahead of the clock, reports its heralds and sends its schedule
lending     the controller of one region, which lends links and slots to the backbone
borrowing   the backbone, which is the controller of the runs that span regions
processing  feeds the executor, and checks what it completes against the real clock
reporting   converts completed steps to the rows of a report
tracing     writes the records that the audit reads
"""
