"""Earlier formats of the cluster file and of replica directories."""
