//! The worker and coordinator processes, and the network between them.
