# Stores that wait in their server

Problem: in [bug 380](bug-380-many-small-providers.md), each `Store` of about 29 copies came with an `Intent` and a `Reserve`.
