"""Random texts for literals of each type: well formed, at the edges of their range, and damaged."""

import json
import struct

MONTHS = "Jan feb MARCH April may Jun July aug Sept October nov December".split()
UNITS = """microseconds us milliseconds ms second secs s minute mins m hour hrs h day days d week w month mons quarter year
    yrs y decade century millennium""".split()
FIELDS = UNITS + "dow isodow doy isoyear epoch julian timezone timezone_hour timezone_minute DAY Epoch now jan x".split()
ZONES = """UTC z GMT PST cest EST Europe/Paris america/new_york Asia/Kolkata Australia/Lord_Howe Etc/GMT+5 Japan MSK UTC+3
    Nowhere/Else +02 -03:30""".split()
TIME_PATTERNS = """YYYY YY IYYY MM Mon MON month Month DD DDD D Day dy ID IW WW W Q HH24 HH12 HH MI SS MS US AM pm FMDD FMMonth
    FMHH12 FMYYYY TZ J CC SSSS DDth BC Y,YYY T "at" "\\"" \\""".split() + [*"  --//::.,"] * 2
REGEX_ATOMS = [*"aaabbbcA1 .é\n", *r"[ab] [^a] [a-c] []a] [a-] [[:upper:]] [^[:alnum:]] [\d_] \d \w \s \W \. \n \x61".split()]
REGEX_ANCHORS = r"^ $ \m \M \y \A \Z".split()
QUANTIFIERS = "* + ? * + ? *? +? ?? {2} {0} {1} {1,2} {0,2} {2,} {1,2}? {1,1} {1,1}? {2}?".split()


class Values:
    def __init__(self, random):
        self.random, self.pick = random, lambda *choices: random.choice(choices)

    def often(self, chance):
        return self.random.random() < chance

    def some(self, draw, most, separator=""):
        return separator.join(draw() for _ in range(self.random.randint(0, most)))

    def of(self, letters, most):
        return self.some(lambda: self.random.choice(letters), most)

    def literal(self, type):
        """The text of a value of this type, as PostgreSQL's catalog names it. A type without a method gets any text."""
        return self.array(type[1:]) if type.startswith("_") else getattr(self, type, self.text)()

    def damaged(self, text):
        for _ in range(self.pick(1, 1, 2, 3)):
            at, cut = self.random.randint(0, len(text)), self.pick(0, 0, 1, 1, 3)
            extra = self.pick("", text[self.random.randint(0, len(text)) :][:4], *'0019 .:-+/,eTx"\\{}[]()*\té')
            text = text[:at] + extra + text[at + cut :]
        return text

    # Numbers.

    def integer(self, bits):
        edge = 1 << self.pick(7, 15, 31, 32, 63, bits - 1, bits - 1)
        large = self.pick(edge - 1, -edge, edge - 2, 1 - edge, self.random.getrandbits(self.random.randint(1, bits - 1)))
        value = self.random.randint(-4, 13) if self.often(0.7) else self.pick(large, large, self.random.randint(-300, 2100))
        return value if -(1 << bits - 1) <= value < 1 << bits - 1 else 0

    def int2(self):
        return str(self.integer(16))

    def int4(self):
        return str(self.integer(32))

    oid = int4

    def int8(self):
        return str(self.integer(64))

    def numeric(self):
        if self.often(0.08):
            return self.pick("NaN", "Infinity", "-inf", "0.000", "1.00", "-0", "1e131071", "1e-16383", "0.5", "-2.5")
        digits = lambda: self.of(self.pick("0123456789", "0123456789", "09", "05"), self.pick(1, 2, 3, 3, 8, 22))  # noqa: E731
        exponent = f"e{self.pick(self.random.randint(-9, 9), self.random.randint(-330, 330))}" * self.often(0.1)
        return self.pick("", "", "-") + (digits() or "0") + self.pick("", "." + digits(), "." + digits()) + exponent

    def float8(self, code="d"):
        if self.often(0.2):
            return repr(struct.unpack(code, self.random.randbytes(struct.calcsize(code)))[0])
        return self.pick(self.numeric(), self.numeric(), self.int8(), self.pick("-0", "5e-324", "1.7976931348623157e308", "1.5"))

    def float4(self):
        return self.float8("f")

    def bool(self):
        return self.pick("t", "f", "true", "FALSE", "yes", "n", "on", "of", "1", "0")

    # Times.

    def day(self):
        year = self.pick(*[self.random.randint(1890, 2040)] * 6, 1, 69, 99, 100, 1582, 2000, 4713, 9999, 10000, 262142, 294276)
        month, day = self.random.randint(1, 12), self.pick(1, 28, 29, 30, 31, *[self.random.randint(1, 28)] * 4)
        name, short = MONTHS[month - 1], f"{year % 100:02}"
        if self.often(0.6):
            return f"{year:04}-{month:02}-{day:02}"
        return self.pick(
            *(f"{month}/{day}/{year}", f"{month:02}.{day}.{short}", f"{year}{month:02}{day:02}", f"{short}{month:02}{day:02}"),
            *(f"{name} {day}, {year}", f"{day} {name} {short}", f"{year}-{name}-{day}", f"{day}-{name}-{year}"),
            *(f"Tue {name} {day} {year}", f"{year}.{day * month:03}", f"{year} {month} {day}", "epoch", "infinity"),
        )

    def clock(self):
        hour, minute, second = (self.pick(0, limit - 1, self.random.randint(0, limit)) for limit in (24, 60, 60))
        fraction = self.pick("", "", "." + self.of("0123456789", 8), ".5", ".9999995")
        full = f"{hour:02}:{minute:02}:{second:02}{fraction}"
        return self.pick(full, full, full, f"{hour}:{minute:02}", f"{minute}:{second}{fraction}", full.replace(":", ""))

    def date(self):
        return self.day() + " BC" * self.often(0.1)

    def timestamp(self):
        zone = self.pick(*[""] * 8, " pm", " AM", "Z", "+05", "-0830", "+1:02:03", " " + self.zone())
        return f"{self.day()}{self.pick(' ', ' ', 'T')}{self.clock()}{zone}" + " BC" * self.often(0.08)

    timestamptz = timestamp

    def time(self):
        return f"{self.day()} " * self.often(0.1) + self.clock() + self.pick(*[""] * 8, " pm", " AM", "Z", "+05")

    def interval(self):
        amount = lambda: self.pick(self.int4(), self.int2(), self.int2(), f"{self.random.uniform(-40, 40):.{self.pick(1, 7)}f}")  # noqa: E731
        if self.often(0.15):
            half = lambda letters: "".join(amount() + letter for letter in letters if self.often(0.5))  # noqa: E731
            return "P" + self.pick(half("YMWD"), half("YMWD"), "0001-02-03", "00010203") + self.pick("", "T" + half("HMS"), "T04:05:06")
        signed = lambda text: self.pick("", "", "-", "+") + text  # noqa: E731
        parts = [f"{amount()} {unit}" for unit in self.random.sample(UNITS, self.pick(0, 1, 1, 2, 3))]
        parts += [signed(f"{self.random.randint(0, 30)}-{self.random.randint(0, 12)}")] * self.often(0.15)
        parts += [amount()] * self.often(0.15) + [signed(self.clock())] * self.often(0.4 if parts else 1)
        return "@ " * self.often(0.05) + " ".join(parts) + " ago" * self.often(0.1)

    # Other types.

    def bytea(self):
        return self.pick("\\x" + self.random.randbytes(self.pick(0, 1, 3, 60)).hex(), self.word(), "a\\\\b\\001")

    def uuid(self):
        digits = self.random.randbytes(16).hex()
        return self.pick(digits, "{" + digits.upper() + "}", "-".join([digits[:8], digits[8:12], digits[12:]]))

    def key(self):
        return self.pick("a", "a", "b", "b", "ab", "0", "1", "-1", "", "é", " 1")

    def json(self, depth=3):
        space = self.pick("", "", " ", "\n")
        kind = self.random.randrange(3, 9) if depth == 3 else self.random.randrange(8 if depth else 5)
        if kind >= 7 or kind == 5 and self.often(0.5):
            return "{" + self.some(lambda: f'"{self.key()}"{space}:{self.json(depth - 1)}', 4, "," + space) + "}"
        if kind >= 5:
            return "[" + space + self.some(lambda: self.json(depth - 1), 4, ",") + "]"
        string = self.pick(json.dumps(self.word(), ensure_ascii=self.often(0.5)), f'"{self.key()}"', f'"{self.key()}"')
        rare = self.pick('"\\u0000"', '"\\ud800"', '"\\/\\u001f\\u007f"', "-0", "1e2", "1.5E-3", "1e400", "9" * 30)
        return self.pick("null", self.pick("true", "false"), self.pick("1", "1.0", "2", self.int8()), string, string, self.pick(rare, "2.50"))

    jsonb = json

    def array(self, element):
        def item():
            text = self.key() if element == "text" and self.often(0.7) else self.literal(element)
            quoted = '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'
            return self.pick(*[quoted] * 8, "NULL", text if text.isalnum() else quoted)

        return "{" + self.some(item, 4, self.pick(",", " , ")) + "}"

    # Texts, and the small languages that are written in them.

    def word(self):
        return self.of(self.pick("ab", "aabbc A1", "aabbc A1\n", "aB _é😀ß'\"\\,%{}\t"), self.pick(1, 3, 6, 12, 12, self.pick(12, 70)))

    def regex(self, depth=2):
        def piece():
            if self.often(0.1):
                return self.pick(*REGEX_ANCHORS)
            atom = f"({'?:' * self.often(0.25)}{self.regex(depth - 1)})" if depth and self.often(0.35) else self.pick(*REGEX_ATOMS)
            return self.pick(atom, atom, *"ab.") + self.pick(*QUANTIFIERS) * self.often(0.5)

        start = self.pick("(?i)", "(?n)", "***=", "***:") * (depth == 2 and self.often(0.05))
        return start + "|".join(self.some(piece, 4) for _ in range(self.pick(1, 1, 1, 2)))

    def flags(self):
        return self.of("gggiiicnpwsq", 2)

    def replacement(self):
        return self.of(["\\1", "\\2", "\\3", "\\&", "\\\\", "\\", *"<>|x"], 5)

    def like(self):
        return self.of("aab%%%__\\Aé", 6)

    def field(self):
        return self.pick(*FIELDS)

    def zone(self):
        return self.pick(*ZONES)

    def time_template(self):
        if self.often(0.3):
            return self.pick("YYYY-MM-DD", "YYYYMMDD", "MM/DD/YY", "Mon DD, YYYY") + self.pick("", " HH24:MI:SS.US", '"T"HH:MI AM')
        return self.some(lambda: self.pick(*TIME_PATTERNS), 6, self.pick("", " ", "-"))

    def number_template(self):
        fraction = self.pick("", self.pick(".", "D") + self.of("90", 4))
        return self.pick("", "", "FM", "$") + self.of("999900,G", 7) + fraction + self.pick("", "", "", "%", "S", "PR")

    def format(self):
        return self.of("%s %s %I %L %% %2$s %1$L %5s %-4s %-3I %0s %0$s %*s % %d a é".split(), 4)

    def encoding(self):
        return self.pick("hex", "HEX", "base64", "base64", "escape", "UTF8", "utf-8", "latin1")

    def encoded(self):
        return self.pick(self.of("0123456789abcdefAB \n", 8), self.of(["YWJj", "YQ==", "YWI=", "YR==", "+/9z", "=", " ", "Y"], 3))

    def bpchar(self):
        return self.pick(self.word, self.key)() + " " * self.pick(0, 0, 1, 2)

    def similar(self):
        return self.of(["a", "b", "%", "_", "|", "*", "+", "(a|b)", "[^a]", "[]%]", ".", "\\", '\\"', "{2}"], 5)

    def text(self):
        kinds = [self.regex, self.like, self.field, self.zone, self.time_template, self.numeric, self.timestamp, self.json]
        return self.pick(self.word, self.word, self.key, self.pick(*kinds))()
