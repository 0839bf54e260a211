"""Sends the same random commands to KeelKV and to Valkey, and compares the replies."""
