# Views kept wrong plans through an upgrade

- **Showed as.** A view made before a fix of the binder went on giving its old rows until it was replaced by hand: a dropped `FROM`, a function's collation, a cast of `xml`, the order of `jsonb` in another encoding, and ties above a subquery.
- **Found by.** A review of the changelog, by a model.
- **Cause.** Plans are stored, and an upgrade bound only views on a time of day again.
- **Fix.** `core/catalog/misplanned.rs` picks each kind, erring towards too many. Such a view is bound and built again. If this release refuses its query, it fails and says why.
- **Also checked.** A dropped `FROM` of a table left no reference, so nothing says which table was meant, or that its owner may read it. That view fails too. Ties are looked for only in catalogs of the first release: later ones don't say how old a view is, every top N over a recent period would be built again, and either choice among ties is a right answer.
- **Cost.** Those views are unreadable once, while they are built, and are planned without statistics.
- **Tests.** `tests/storage/test_misplanned_views.py`.
