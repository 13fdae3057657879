"""The repository itself: its documents, structure, packages and benchmark."""
