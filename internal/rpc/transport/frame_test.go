package transport

import (
	"bufio"
	"bytes"
	"strings"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(frame{kind: kindHeartbeat}.appendTo(frame{kind: kindCall, method: 3, callID: 9, body: []byte("body")}.appendTo(nil)))
	f.Add([]byte("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := bufio.NewReader(bytes.NewReader(data))
		var encoded []byte
		for decoded, err := readFrame(reader, maxHelloSize); err == nil; decoded, err = readFrame(reader, maxHelloSize) {
			encoded = decoded.appendTo(encoded)
		}
		if !bytes.HasPrefix(data, encoded) {
			t.Errorf("the frames of %x encode as %x", data, encoded)
		}
	})
}

func FuzzDecodeHello(f *testing.F) {
	f.Add(hello{cluster: "test", from: "a-1", fromRegion: "a", to: "b-1", class: ClassControl}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeHello(data)
		if err != nil {
			return
		}
		if again, err := decodeHello(decoded.encode()); err != nil || again != decoded || decoded.class >= classCount {
			t.Errorf("hello %+v decodes as %+v, error %v", decoded, again, err)
		}
	})
}

func TestHelloOfAnotherVersionIsRefused(t *testing.T) {
	body := hello{}.encode()
	body[len(protocolMagic)] = 99
	if _, err := decodeHello(body); err == nil || !strings.Contains(err.Error(), "protocol version is 99") {
		t.Errorf("error = %v, expected one that names version 99", err)
	}
}
