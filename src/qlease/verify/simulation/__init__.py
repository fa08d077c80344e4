"""The deterministic simulator, its faults and its seeded scenarios."""
