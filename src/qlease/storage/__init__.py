"""A replica's durable state: its log, snapshot and records, on a real or a simulated disk."""
