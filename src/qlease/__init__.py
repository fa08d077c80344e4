"""Real-time scheduling of quantum programs on simulated, linked processors."""
