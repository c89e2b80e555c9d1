"""Submits jobs to a cluster, and opens their epochs."""
