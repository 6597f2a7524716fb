# The attack on the door
