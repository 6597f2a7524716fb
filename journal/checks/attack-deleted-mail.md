# The attack on deleted mail
