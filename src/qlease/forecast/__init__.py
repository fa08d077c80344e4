"""A Monte Carlo model of one placed program on an idle testbed. See journal/estimates.md."""
