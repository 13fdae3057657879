"""The protocols, with stock drivers and tools, and what operators watch."""
