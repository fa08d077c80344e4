"""The replicated record of users, admissions and placements."""
