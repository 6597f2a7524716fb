"""What the DW scripts share. With OLD=1 both sides run 1.1.0."""

from lm_lib import *

WORDS = ["bitcoin|wallet", "lottery|jackpot", "viagra|cialis", "casino|poker", "inheritance|beneficiary"]
RULES = "".join(f'if body :text :regex "[0-9].{{0,40}}({words})" {{ fileinto "Junk"; stop; }}\n' for words in WORDS[:int(os.environ.get("RULES", 5))])


def start(pair, settings=""):
    if os.environ.get("OLD"):
        pair.programs = dict.fromkeys(SIDES, os.environ["TWINBOX_1_1"])
    pair.up(settings=settings)


def report(rows):
    """DC1's message. 170,000 rows are 6 MB."""
    dice = random.Random(1)
    table = "".join(f"{dice.randrange(10**6)},{dice.choice(['Berlin', 'Rome', 'Lisbon', 'Amsterdam'])},{dice.randbytes(6).hex()},{dice.randrange(10**5) / 100}\r\n"
                    for _ in range(rows))
    return letter("report", fields='MIME-Version: 1.0\r\nContent-Type: multipart/mixed; boundary=b\r\n',
                  body=f"--b\r\n\r\nThe orders.\r\n--b\r\nContent-Type: text/csv\r\nContent-Disposition: attachment; filename=orders.csv\r\n\r\n{table}--b--\r\n")
