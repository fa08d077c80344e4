"""A circuit in the form that the cost model and the back ends read."""
