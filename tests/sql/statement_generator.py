"""Expands templates of statements from a grammar."""

import os
import random
import re

SEEDS = range(int(os.environ.get("NYALA_STATEMENT_SEEDS", "4")))


class StatementGenerator:
    """Each <name> becomes one of `grammar[name]`. In one statement, every <NAME> is the same."""

    def __init__(self, seed, grammar):
        self.random = random.Random(seed)
        self.grammar = grammar

    def expand_template(self, template):
        shared_texts = {}

        def expand_name(match):
            name = match[1]
            if name in shared_texts:
                return shared_texts[name]
            text = expand_names(str(self.random.choice(self.grammar[name.lower()])))
            if name.isupper():
                shared_texts[name] = text
            return text

        def expand_names(text):
            return re.sub(r"<([a-z_]+|[A-Z_]+)>", expand_name, text)

        return expand_names(template)
