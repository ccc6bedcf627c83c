"""One driver for each interface. A driver translates a command of `suite.json`, and returns its result in that form."""
