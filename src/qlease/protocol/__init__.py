"""What nodes send each other, and the layout by which they find each other."""
