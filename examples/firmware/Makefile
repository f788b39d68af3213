CFLAGS = -std=gnu11 -Os -Wall -Wextra -Wconversion -pedantic

sensor: $(wildcard core/* posix/*)
	$(CC) $(CFLAGS) -Icore core/*.c posix/*.c -lm -pthread -o $@
