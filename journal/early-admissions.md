# Admitting a short program before its record commits

## Problem

On 400 one-core hosts a small program of `service` spent 0.21 s in its submission, and 0.07 s at a fifth of the load, while gateways and schedulers were two thirds idle.
